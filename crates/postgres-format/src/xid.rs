//! Arithmetic on 32-bit counters that wrap around.

/// A transaction identifier without its epoch. Zero means none.
pub type Xid = u32;

/// Smaller values are reserved, and the XID counter skips them when it wraps.
pub const FIRST_NORMAL_XID: Xid = 3;

/// Compares normal XIDs, multixact IDs or multixact offsets modulo 2^32.
#[inline]
pub fn is_before_wrapping(left: u32, right: u32) -> bool {
    (left.wrapping_sub(right) as i32) < 0
}

/// Returns the 64-bit XID whose low half is `xid` and that is nearest to `reference`.
#[inline]
pub fn widen_xid(xid: Xid, reference: u64) -> u64 {
    let distance = xid.wrapping_sub(reference as u32) as i32;
    reference.checked_add_signed(distance.into()).unwrap_or(xid.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comparison_and_widening_cross_the_wraparound() {
        assert!(is_before_wrapping(u32::MAX, 3) && !is_before_wrapping(3, u32::MAX) && !is_before_wrapping(3, 3));
        assert_eq!(widen_xid(3, (1 << 32) - 5), (1 << 32) + 3);
        assert_eq!(widen_xid(u32::MAX, (2 << 32) + 3), (2 << 32) - 1);
        assert_eq!(widen_xid(u32::MAX, 3), u32::MAX.into());
    }
}
