# K795: three ordinary logins by redirect failed

- **Found by** an independent tester (a model), on 1ea86df8.
- **How it showed.** Half or all of 30 files failed on a host that keeps OAuth's state in a cookie, that writes `expires` with `-0000`, or that sends no challenge.
- **Cause.** Concurrent logins shared one cookie store, the strict cookie parser dropped the session, and a password was sent only after a 401.
- **Fix.** A refused login is repeated once while no other request is under way. Cookies are parsed as RFC 6265 prescribes for clients. Over HTTPS or loopback, the password is sent at once.
- **Cost.** A refusal after a redirect that set a cookie costs a second request, for which the others wait.
- **Tests.** `LoginsTest`.
