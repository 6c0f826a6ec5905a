# K810: The fold of a tripolar grid counted twice

- **Found by.** A developer (a model); reproduced by an independent tester (a model), find files/16.
- **How it showed.** 60 readings for 48 cells.
- **Cause.** Only whole columns were compared, in their stored order.
- **Fix.** `TripolarFold` finds the best mirror image of an edge row, and removes the position of each cell that repeats its original, up to the sign.
- **Cost.** Eight rows and columns of each swath are decoded once more.
- **Tests.** `TripolarFoldTest`, which also showed that the first version removed both cells of a pair when it took the short side for a second fold.
