//! Creates and rotates the tokens in an operator's credentials directory.
//!
//! `tokens` is for the nodes, `ROLE.token` for clients, and `ROLE.token.old` holds a token between its rotation and
//! its revocation. Each step writes `tokens` so that it lists the token in `ROLE.token` after an interruption too.

use std::fs;
use std::path::{Path, PathBuf};

use rand::distr::{Alphanumeric, SampleString};

use super::certificates::{SECRET_MODE, write_file};
use super::{CredentialError, Role};

/// The name of the nodes' token file in the directory.
pub const TOKEN_FILE_NAME: &str = "tokens";

/// 40 alphanumeric characters hold 238 random bits.
const TOKEN_LENGTH: usize = 40;

/// Returns the file in `directory` that holds the token of `role`, for a client.
pub fn get_token_path(directory: &Path, role: Role) -> PathBuf {
    directory.join(format!("{role}.token"))
}

/// Returns the nodes' token file in `directory`. If there is none, creates it and a token per role.
pub fn create_token_files(directory: &Path) -> Result<PathBuf, CredentialError> {
    let token_file = directory.join(TOKEN_FILE_NAME);
    if !token_file.exists() {
        let mut lines =
            "# ROLE TOKEN [name=NAME] [prefix=PREFIX]..., one per line. SIGHUP makes a node read it again.\n".to_owned();
        for role in Role::ALL {
            let token = generate_token();
            write_file(&get_token_path(directory, role), &token, SECRET_MODE)?;
            lines += &format!("{role} {token}");
        }
        write_file(&token_file, &lines, SECRET_MODE)?;
    }
    Ok(token_file)
}

/// Gives `role` a new token. The old one stays in the nodes' file until [`revoke_old_token`].
pub fn rotate_token(directory: &Path, role: Role) -> Result<(), CredentialError> {
    let (token_file, old_path) =
        (directory.join(TOKEN_FILE_NAME), get_old_token_path(directory, role));
    let client_path = get_token_path(directory, role);
    let (lines, current_token) = (read_file(&token_file)?, read_file(&client_path)?);
    if read_file(&old_path).is_ok_and(|old_token| old_token != current_token) {
        let reason =
            format!("the last rotation is unfinished; run --revoke-old-token {role} first");
        return Err(CredentialError::new("file", &old_path, reason));
    }
    // The new token inherits the whole line, so that a rotation does not widen its access.
    let is_current =
        |words: &Vec<&str>| words.starts_with(&[role.get_name(), current_token.trim()]);
    let current_line = lines.lines().map(|line| line.split_whitespace().collect()).find(is_current);
    let Some(mut words) = current_line else {
        let reason = format!(
            "no line has the token of {role}.token with the role {role}, so its name and prefixes are unknown; \
             add a line with a new token, and write that token to {role}.token"
        );
        return Err(CredentialError::new("file", &token_file, reason));
    };
    let token = generate_token();
    words[1] = token.trim();
    write_file(&old_path, &current_token, SECRET_MODE)?;
    write_file(&token_file, &format!("{}\n{}\n", lines.trim_end(), words.join(" ")), SECRET_MODE)?;
    write_file(&client_path, &token, SECRET_MODE)
}

/// Removes the token that [`rotate_token`] replaced from every file in `directory`.
pub fn revoke_old_token(directory: &Path, role: Role) -> Result<(), CredentialError> {
    let (token_file, old_path) =
        (directory.join(TOKEN_FILE_NAME), get_old_token_path(directory, role));
    let current_token = read_file(&get_token_path(directory, role))?;
    let Some(old_token) = read_file(&old_path).ok().filter(|token| *token != current_token) else {
        let reason = format!("no token has been replaced; run --rotate-token {role} first");
        return Err(CredentialError::new("file", &old_path, reason));
    };
    let lines = read_file(&token_file)?;
    let is_kept = |line: &&str| !has_token(line, &old_token);
    write_file(
        &token_file,
        &String::from_iter(lines.split_inclusive('\n').filter(is_kept)),
        SECRET_MODE,
    )?;
    fs::remove_file(&old_path).map_err(|error| CredentialError::new("file", &old_path, error))
}

fn has_token(line: &str, token: &str) -> bool {
    line.split_whitespace().nth(1) == Some(token.trim())
}

fn get_old_token_path(directory: &Path, role: Role) -> PathBuf {
    directory.join(format!("{role}.token.old"))
}

/// Returns a token and a line feed.
fn generate_token() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), TOKEN_LENGTH) + "\n"
}

fn read_file(path: &Path) -> Result<String, CredentialError> {
    fs::read_to_string(path).map_err(|error| CredentialError::new("file", path, error))
}

#[cfg(test)]
mod tests {
    use super::super::{Authenticator, Grant};
    use super::*;

    #[test]
    fn rotation_is_refused_if_no_line_has_the_current_token() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let token_file = create_token_files(directory).unwrap();
        let client_path = get_token_path(directory, Role::Write);
        let token = read_file(&client_path).unwrap();
        for lines in [String::new(), format!("#write {token}"), format!("read {token}")] {
            fs::write(&token_file, &lines).unwrap();
            let error = rotate_token(directory, Role::Write).unwrap_err().to_string();
            assert!(error.contains("no line has the token of write.token"), "{error}");
            assert_eq!(read_file(&token_file).unwrap(), lines);
            assert_eq!(read_file(&client_path).unwrap(), token);
        }
    }

    #[test]
    fn rotation_keeps_the_name_and_the_prefixes() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let token_file = create_token_files(directory).unwrap();
        let read_token =
            || read_file(&get_token_path(directory, Role::Write)).unwrap().trim().to_owned();
        let old_token = read_token();
        fs::write(&token_file, format!("write {old_token} name=shop prefix=shop/")).unwrap();
        rotate_token(directory, Role::Write).unwrap();
        revoke_old_token(directory, Role::Write).unwrap();
        let authenticator = Authenticator::default();
        authenticator.load_file(&token_file).unwrap();
        let expected = Grant::new(Role::Write, "shop", &["shop/".into()]);
        assert_eq!(authenticator.find_grant(Some(read_token().as_bytes())), Ok(expected));
        assert!(authenticator.find_grant(Some(old_token.as_bytes())).is_err());
    }
}
