//! Renders the help of every command as Markdown.

use std::collections::BTreeMap;

use clap::{Arg, ArgAction, Command, CommandFactory};

use super::format_row;
use crate::Arguments;

/// An option is described once if this many commands have it with the same help.
const MIN_SHARING_COMMAND_COUNT: usize = 3;

/// Returns the generated part of `cli.md`.
pub(super) fn render_page() -> String {
    let mut root = Arguments::command().disable_help_subcommand(true);
    root.build();
    let commands = list_leaf_commands(&root);
    let mut row_counts = BTreeMap::<String, usize>::new();
    for argument in commands.iter().flat_map(|command| list_own_arguments(command)) {
        if !argument.is_positional() {
            *row_counts.entry(format_argument_row(argument)).or_default() += 1;
        }
    }
    let shared_rows: Vec<String> = row_counts
        .into_iter()
        .filter_map(|(row, count)| (count >= MIN_SHARING_COMMAND_COUNT).then_some(row))
        .collect();
    let global_arguments = root.get_arguments().filter(|argument| argument.is_global_set());
    let global_rows: Vec<String> = global_arguments.map(format_argument_row).collect();
    let sections: String =
        commands.iter().map(|command| render_command(command, &shared_rows)).collect();
    format!(
        "\n## Options of every client command\n{}\n## Shared options\n\n\
         Each command lists those of these options that it has.\n{}\n## Commands\n{sections}",
        render_table(&global_rows),
        render_table(&shared_rows),
    )
}

/// Returns the visible commands without subcommands, in the order of `--help`.
fn list_leaf_commands(command: &Command) -> Vec<&Command> {
    if !command.has_subcommands() {
        return vec![command];
    }
    let subcommands = command.get_subcommands().filter(|subcommand| !subcommand.is_hide_set());
    subcommands.flat_map(list_leaf_commands).collect()
}

fn list_own_arguments(command: &Command) -> impl Iterator<Item = &Arg> {
    command.get_arguments().filter(|argument| {
        !argument.is_global_set()
            && !argument.is_hide_set()
            && !matches!(argument.get_action(), ArgAction::Help)
    })
}

fn render_command(command: &Command, shared_rows: &[String]) -> String {
    let name = command.get_bin_name().unwrap().trim_start_matches("epochkv ");
    let usage = command.clone().render_usage().to_string();
    let usage = usage.trim_start_matches("Usage: ");
    let about = command.get_long_about().or(command.get_about()).unwrap().to_string();
    let paragraphs: Vec<String> = about.split("\n\n").map(format_paragraph).collect();
    let mut text = format!("\n### {name}\n\n    {usage}\n\n{}\n", paragraphs.join(" "));
    let (shared_options, own_arguments): (Vec<_>, Vec<_>) = list_own_arguments(command)
        .partition(|argument| shared_rows.contains(&format_argument_row(argument)));
    if !shared_options.is_empty() {
        let format_name = |option: &Arg| format!("`--{}`", option.get_long().unwrap());
        let names: Vec<String> = shared_options.into_iter().map(format_name).collect();
        text += &format!("Shared options: {}.\n", names.join(", "));
    }
    if !own_arguments.is_empty() {
        let rows: Vec<String> = own_arguments.into_iter().map(format_argument_row).collect();
        text += &render_table(&rows);
    }
    if let Some(after_help) = command.get_after_help() {
        text += &format!("\n```text\n{after_help}\n```\n");
    }
    text
}

fn render_table(rows: &[String]) -> String {
    format!("\n| Argument | Meaning |\n|---|---|\n{}", rows.concat())
}

fn format_argument_row(argument: &Arg) -> String {
    let help = argument.get_long_help().or(argument.get_help());
    let mut meaning = format_paragraph(&help.expect("every argument must have help").to_string());
    if argument.get_action().takes_values() {
        let values = argument.get_possible_values();
        let names: Vec<_> = values.iter().map(|value| value.get_name()).collect();
        if !names.is_empty() {
            meaning += &format!(" Values: `{}`.", names.join("`, `"));
        }
        for default in argument.get_default_values() {
            meaning += &format!(" Default: `{}`.", default.display());
        }
    }
    if let Some(variable) = argument.get_env() {
        meaning += &format!(" Variable: `{}`.", variable.display());
    }
    let short_name = argument.get_short().map(|short| format!("-{short}, ")).unwrap_or_default();
    format_row(&[&format!("`{short_name}{argument}`"), &meaning])
}

/// Returns a paragraph of help as one line of sentences. A final `[default: X]` becomes a sentence too.
fn format_paragraph(paragraph: &str) -> String {
    let line = paragraph.replace("\n\n", ". ").replace('\n', " ").replace('<', "\\<");
    match line.split_once(" [default: ") {
        Some((help, default)) => format!("{help}. Default: {}.", default.trim_end_matches(']')),
        None => format!("{}.", line.trim_end_matches('.')),
    }
}
