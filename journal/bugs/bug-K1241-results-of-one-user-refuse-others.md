# K1241: one user's retained results made the leader refuse every other user's queries

- **Found by** the project's own comparison of its documents: no user may starve another.
- **How it showed.** With fake nodes, one result filled the share of slices. Another user's first query was then `refused` at its submission, with "0 of them of user bob".
- **Cause.** `SliceBudget` kept nothing for other users. `RecordBudget` kept a tenth, but also counted the slices, which are added after its check and can be as large as its whole share.
- **Fix.** A user whose records, with the query's slices, take at most a tenth of the share may exceed it by a tenth. For a user with less than a tenth, `RecordBudget` leaves out the slices' 300 bytes.
- **Rejected.** A reserve within the share would refuse a single query that runs today. Releasing another user's results would break their retention.
- **Cost.** Up to 1.25% more of the coordinators' heap. Larger queries still wait: [K1243](bug-K1243-large-query-waits-for-results.md).
- **Test.** `SliceBudgetTest.resultsOfOneUserLeaveATenthForUsersWhoHaveLess`.
