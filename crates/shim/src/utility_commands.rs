//! Classifies utility commands by their tags.

/// The utility commands that leave only state that `classify_transaction` sees.
const RESTARTABLE_COMMANDS: &[&[u8]] = &[
    b"BEGIN",
    b"CLOSE CURSOR",
    b"CLOSE CURSOR ALL",
    b"COMMIT",
    b"COPY",
    b"DEALLOCATE",
    b"DEALLOCATE ALL",
    b"DECLARE CURSOR",
    b"EXECUTE",
    b"EXPLAIN",
    b"FETCH",
    b"LOCK TABLE",
    b"MOVE",
    b"PREPARE",
    b"RELEASE",
    b"RESET",
    b"ROLLBACK",
    b"SAVEPOINT",
    b"SET",
    b"SHOW",
    b"START TRANSACTION",
];

/// The statements inside `CALL` and `DO` are checked by themselves.
pub fn may_have_effects(command: &[u8]) -> bool {
    !RESTARTABLE_COMMANDS.contains(&command) && !matches!(command, b"CALL" | b"DO")
}
