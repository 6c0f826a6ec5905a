# K1208: a password of digits and a slash is printed (open)

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K786](bug-K786-password-printed.md).
- **How it shows.** The error for `http://USER:123/x@HOST/a.nc` has the whole URL.
- **Cause.** That is a valid URL of the host `USER`, with a port and an `@` in its path.
- **No safe fix.** Such paths exist, as in `http://minio:9000/ada@example.org/a.nc`. Refusing them would break those sources, and shortening them would change their recorded locations.
- **Test.** `test_password_of_digits_and_a_slash_is_not_printed`, expected to fail.
