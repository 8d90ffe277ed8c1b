# Optional parts of database protocols were misread

- **Found by:** a model's comparison of the parsers with the protocols.
- **Symptom:** Wrong names, tables or numbers with MySQL query attributes, Redis module commands, RESP3 attributes, a MongoDB body after a document sequence,
  a PostgreSQL string that ends in a backslash, a second TLS ClientHello, and binary memcached.
- **Cause:** Each parser covered only the commonest form of a message.
- **Fix:** These forms are parsed. Binary memcached commands are translated to text, so names, keys and polls need no second set of rules.
- **Test:** `ProtocolVariantsTest`, on constructed packets. No real client or server was tried.
- **Cost and limits:** Fault ids of module commands and binary memcached change. A MongoDB command whose body starts after the first 4 KiB has no name.
