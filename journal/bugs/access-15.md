# ACCESS-15: Two rules for text count bytes, and miss non-ASCII

**State:** fixed

**Found by:** the audit.

**Showed:** A password of four Chinese characters was taken, and a lock's reason could hold U+009B.

**Cause:** Both rules looked at single bytes.

**Fix:** A password's length is counted in characters. Locks share the logbook's check for control
characters.

**Test:** `Accounts.APasswordsLengthIsInCharactersAndNotInBytes` and
`ALocksReasonCannotSteerATerminal`.

**Cost:** Passwords and reasons that are stored already stay as they are.

**Attacked:** Passwords of four-byte characters, and U+0080, U+0085, U+009D and a carriage return in
a holder's name. The rules held.
