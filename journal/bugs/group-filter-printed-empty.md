# `group describe` printed a group's filter as empty

An independent model tester found this (`trial/07`).

**How it showed.** The text had the heading `filter:` and blank lines.

**Cause.** Every array of a report was printed as a table of objects.

**Fix.** An array of scalars is one field, in every report.

**Test.** `ReportOptionsTest`.

**Cost.** None.
