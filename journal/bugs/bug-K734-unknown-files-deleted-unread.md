# K734: collection deleted the files that a restored catalog does not know without reading them

- **Found by** reading, while all deletions were moved to [one rule](../deletion-rule.md).
- **Symptom.** Once an operator had confirmed their number, such a file was deleted even if it was unreadable, or was a segment with the last intact copy of a retained tile.
- **Cause.** Collection decided by the blob id alone.
- **Fix.** It reads the index and the description first, and applies the rule to the retained members. A file that cannot be identified stays.
- **Cost.** A damaged unknown file takes its space until an operator removes it. The leader logs it once in each term.
- **Tests.** `SegmentAdoptionTest.unknownFileStaysWhileItCannotBeRead` and `unknownSegmentStaysIfAMembersOwnFileIsDamaged`.
