# Every user of a machine could read the dashboard

- **Found by:** the project's own list of limitations.
- **Symptom:** Without `--token-file`, loopback requests needed no credentials.
- **Cause:** That was the default.
- **Fix:** The default is a random token in the printed URL. It also stops other sites, so the check of the Host header is gone. In
  Chromium, credentials in the address then broke a report's `history.replaceState`, because `location.href` omits them; the report uses
  `document.URL`.
- **Test:** `DashboardIT.serverRefusesOtherMethodsHostsAndTokens`.
