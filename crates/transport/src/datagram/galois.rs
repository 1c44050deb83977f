//! Arithmetic in GF(256) with the polynomial 0x11d. Addition is XOR.

/// Returns `value` times x.
fn multiply_by_x(value: u8) -> u8 {
    (value << 1) ^ (((value as i8) >> 7) as u8 & 0x1d)
}

pub fn multiply_elements(left: u8, right: u8) -> u8 {
    (0..8).rev().fold(0, |product, bit| multiply_by_x(product) ^ (left * (right >> bit & 1)))
}

/// Returns the inverse of a non-zero `value`, which is its 254th power.
pub fn invert_element(value: u8) -> u8 {
    let power =
        (0..6).fold(value, |power, _| multiply_elements(multiply_elements(power, power), value));
    multiply_elements(power, power)
}

/// Adds `symbol` times a `coefficient` below 16 to `sum`, which is extended with zeros if it is shorter.
pub fn add_small_multiple(sum: &mut Vec<u8>, coefficient: u8, symbol: &[u8]) {
    sum.resize(sum.len().max(symbol.len()), 0);
    let [mask_0, mask_1, mask_2, mask_3] =
        [0, 1, 2, 3].map(|bit| (coefficient >> bit & 1).wrapping_neg());
    for (byte, &value) in sum.iter_mut().zip(symbol) {
        let product = multiply_by_x(value & mask_3) ^ (value & mask_2);
        let product = multiply_by_x(product) ^ (value & mask_1);
        *byte ^= multiply_by_x(product) ^ (value & mask_0);
    }
}

/// Returns the sum of each symbol times its coefficient. Shorter symbols are extended with zeros.
///
/// Horner's rule over the coefficients' bits leaves only loops that the compiler vectorizes.
pub fn combine_symbols(terms: &[(u8, &[u8])]) -> Vec<u8> {
    let mut sum = vec![0; terms.iter().map(|term| term.1.len()).max().unwrap_or(0)];
    let bit_count = terms.iter().map(|term| u8::BITS - term.0.leading_zeros()).max().unwrap_or(0);
    for bit in (0..bit_count).rev() {
        sum.iter_mut().for_each(|byte| *byte = multiply_by_x(*byte));
        for (_, symbol) in terms.iter().filter(|term| term.0 >> bit & 1 == 1) {
            sum.iter_mut().zip(*symbol).for_each(|(byte, addend)| *byte ^= addend);
        }
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_non_zero_element_has_an_inverse() {
        for value in 1..=u8::MAX {
            assert_eq!(multiply_elements(value, invert_element(value)), 1, "value {value}");
        }
    }

    #[test]
    fn small_multiple_equals_the_product() {
        let symbol: Vec<u8> = (0..=u8::MAX).collect();
        for coefficient in 0..16 {
            let mut sum = vec![7];
            add_small_multiple(&mut sum, coefficient, &symbol);
            assert_eq!(sum, combine_symbols(&[(1, &[7]), (coefficient, &symbol)]));
        }
    }

    #[test]
    fn combination_equals_the_sum_of_products() {
        let expected =
            [multiply_elements(0x53, 7) ^ multiply_elements(0xca, 200), multiply_elements(0x53, 9)];
        assert_eq!(combine_symbols(&[(0x53, &[7, 9]), (0xca, &[200])]), expected);
    }
}
