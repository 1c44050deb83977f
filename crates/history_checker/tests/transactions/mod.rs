//! Tests of the transaction checker.

mod anomalies;
mod bookings;
mod comparison;
mod enumeration;
mod reference;
mod verdicts;

use epochkv_history_checker::{
    CheckOptions, CheckReport, History, TransactionMethod, check_history,
};

/// Returns the reports of the constraints and of the search.
fn check_with_both_methods(history: &History, options: CheckOptions) -> [CheckReport; 2] {
    [TransactionMethod::Constraints, TransactionMethod::Search].map(|transaction_method| {
        check_history(history, &CheckOptions { transaction_method, ..options })
    })
}
