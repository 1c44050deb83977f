//! `epochkv certs`: creates the credentials of a cluster.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use epochkv_platform::Role;
use epochkv_platform::security::{
    CA_FILE_NAME, CertificateAuthority, TOKEN_FILE_NAME, create_token_files, get_token_path,
    revoke_old_authority, revoke_old_token, rotate_authority, rotate_token,
};

use crate::exit_status::ExitStatus;
use crate::output::print_line;

/// The arguments of `epochkv certs`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    action: Action,
    /// Where the files go; an authority and tokens that are already there are kept
    #[arg(long, value_name = "DIR", default_value = "credentials")]
    #[arg(value_parser = crate::path_arguments::create_directory_parser())]
    output_dir: PathBuf,
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
struct Action {
    /// The DNS names and IP addresses of one node, separated by commas; the first names its files.
    /// A renewed certificate keeps its earlier names
    #[arg(value_name = "HOST[,HOST...]")]
    nodes: Vec<String>,
    /// Renew every node certificate in the directory
    #[arg(long)]
    renew_all: bool,
    /// Give this role a new token, and keep the old one valid
    #[arg(long, value_name = "ROLE", value_parser = parse_role)]
    rotate_token: Option<Role>,
    /// Remove the token that --rotate-token replaced
    #[arg(long, value_name = "ROLE", value_parser = parse_role)]
    revoke_old_token: Option<Role>,
    /// Add a new authority, and keep the old one trusted
    #[arg(long)]
    rotate_authority: bool,
    /// Remove the authority that --rotate-authority replaced
    #[arg(long)]
    revoke_old_authority: bool,
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    Role::ALL
        .into_iter()
        .find(|role| role.get_name() == text)
        .ok_or("expected read, write or admin")
}

/// Writes the files, and prints their paths and purposes but none of their content.
pub fn run_certs(Arguments { action, output_dir }: Arguments) -> Result<ExitStatus> {
    let directory = &output_dir;
    let format_installation =
        |name| format!("Copy {} to every node, and reload it", directory.join(name).display());
    let next_step = if let Some(role) = action.rotate_token {
        rotate_token(directory, role)?;
        format!(
            "{}. Then give {} to the clients, and run --revoke-old-token {role}.",
            format_installation(TOKEN_FILE_NAME),
            get_token_path(directory, role).display()
        )
    } else if let Some(role) = action.revoke_old_token {
        revoke_old_token(directory, role)?;
        format!("{}.", format_installation(TOKEN_FILE_NAME))
    } else if action.rotate_authority {
        rotate_authority(directory)?;
        let installation = format_installation(CA_FILE_NAME);
        format!("{installation}. Restart every client with that file too, before --renew-all.")
    } else if action.revoke_old_authority {
        revoke_old_authority(directory)?;
        format!("{}. Give that file to every client too.", format_installation(CA_FILE_NAME))
    } else if action.renew_all {
        if !directory.join(CA_FILE_NAME).exists() {
            let message = format!("--output-dir {} has no {CA_FILE_NAME}", directory.display());
            return Err(ExitStatus::Usage.into_error(message));
        }
        let names = CertificateAuthority::open_or_create(directory)?.list_certificate_names()?;
        return issue_certificates(directory, &names);
    } else {
        return issue_certificates(directory, &action.nodes);
    };
    print_line(next_step)?;
    Ok(ExitStatus::Success)
}

fn issue_certificates(directory: &Path, nodes: &[String]) -> Result<ExitStatus> {
    let authority = CertificateAuthority::open_or_create(directory)?;
    let mut files = vec![
        (
            directory.join(CA_FILE_NAME),
            "tls.ca_file of every node, --ca-file of every client".to_owned(),
        ),
        (create_token_files(directory)?, "token_file of every node (secret)".to_owned()),
    ];
    for role in Role::ALL {
        files.push((
            get_token_path(directory, role),
            format!("--token-file for role {role} (secret)"),
        ));
    }
    for node in nodes {
        let hosts: Vec<String> = node.split(',').map(str::to_owned).collect();
        let name = &hosts[0];
        let issued = authority.issue_certificate(name, &hosts)?;
        files.push((issued.certificate_file, format!("tls.certificate_file of {name}")));
        files.push((issued.key_file, format!("tls.key_file of {name} (secret)")));
    }
    let mut output = std::io::stdout().lock();
    let width = files.iter().map(|(path, _)| path.as_os_str().len()).max().unwrap_or(0);
    for (path, purpose) in files {
        writeln!(output, "{:<width$}  {purpose}", path.display())?;
    }
    writeln!(
        output,
        "Keep ca-key.pem off the nodes: whoever has it can add a node to the cluster."
    )?;
    Ok(ExitStatus::Success)
}
