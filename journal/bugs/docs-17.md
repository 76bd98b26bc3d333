# DOCS-17: The stop key is dead in two dialogs

**State:** fixed

**Found by:** the audit.

**Showed:** In the Lock and Go-to dialogs `Shift+S` typed an S, and the Stop button behind them was
inert.

**Cause:** A field for text needs its capital S, and a modal dialog blocks the page.

**Fix:** Every dialog repeats the page's Stop button, and `Alt+Shift+S` stops from any field.
`Shift+S` still types there, or a reason such as "Seal" would stop a turbine.

**Test:** "stops from a dialog's field for text, in which Shift+S only types" in
`console/test/operating.test.ts`.

**Cost:** none

**Attacked:** In a real browser Alt+Shift+S stopped the turbine from the Lock and Go-to dialogs, as did the Lock dialog's own
button. A key event made to look like a Mac's, where that combination types another letter, stopped nothing; no real Mac was
tried ([NEW-155](new-155.md)).
