//! A Feistel network over digits of mixed radixes, with keyed BLAKE3 as its round function.

use crate::Key;

const ROUND_COUNT: u8 = 8;
const MAX_INDEX_DIGIT_BITS: u32 = 16;

#[derive(Clone, Copy)]
pub struct Digit {
    /// Less than `radix`.
    pub value: u32,
    pub radix: u32,
}

/// Each `tweak` selects an independent permutation.
pub fn permute_digits(key: &Key, tweak: &[u8], digits: &mut [Digit]) {
    let mut buffer = Vec::with_capacity(16 + tweak.len() + 2 * digits.len());
    buffer.extend((digits.len() as u64).to_le_bytes());
    buffer.extend(tweak);
    let mut hasher = blake3::Hasher::new_keyed(blake3::keyed_hash(key, &buffer).as_bytes());
    let (mut source, mut target) = digits.split_at_mut(digits.len() / 2);
    for round in 0..ROUND_COUNT {
        buffer.clear();
        buffer.push(round);
        source.iter().for_each(|digit| buffer.extend_from_slice(&digit.value.to_le_bytes()[..3]));
        let mut output = hasher.reset().update(&buffer).finalize_xof();
        buffer.resize(size_of::<u32>() * target.len(), 0);
        output.fill(&mut buffer);
        for (digit, random_bytes) in target.iter_mut().zip(buffer.as_chunks().0) {
            let offset = (u64::from(u32::from_le_bytes(*random_bytes)) * u64::from(digit.radix)) >> u32::BITS;
            let sum = digit.value + offset as u32;
            digit.value = sum.checked_sub(digit.radix).unwrap_or(sum);
        }
        std::mem::swap(&mut source, &mut target);
    }
}

/// Permutes `0..count`. It repeats a permutation of the next power of two until the result is in range (cycle walking).
pub fn permute_index(key: &Key, tweak: &[u8], mut index: u128, count: u128) -> u128 {
    assert!(index < count, "index={index} is not below count={count}");
    // Halves of fewer than three bits would allow only a few permutations.
    let bit_count = (u128::BITS - (count - 1).leading_zeros()).max(6);
    let digit_bits = bit_count.div_ceil(2).min(MAX_INDEX_DIGIT_BITS);
    let shifts = (0..bit_count).step_by(digit_bits as usize);
    loop {
        let extract_digit = |shift: u32| {
            let radix = 1 << digit_bits.min(bit_count - shift);
            Digit { value: (index >> shift) as u32 & (radix - 1), radix }
        };
        let mut digits: Vec<_> = shifts.clone().map(extract_digit).collect();
        permute_digits(key, tweak, &mut digits);
        index = digits.iter().zip(shifts.clone()).map(|(digit, shift)| u128::from(digit.value) << shift).sum();
        if index < count {
            return index;
        }
    }
}
