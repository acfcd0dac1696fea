# Reading database exports as proven sources

## Problem

A model tester exported 40 logins with `mysql --batch`, which quotes nothing. One name began with a double quote, and a later one ended with one. The reader took
the 35 rows between them for one CSV field, and reported nothing. A NULL address, a version column, a `#` in a name or mysql's footer refused the whole file (X13).
All five had one cause: the reader split a row at every separator, and knew no columns.

## Options

| Option | Verdict |
|---|---|
| A CSV library, with settings for the delimiter and the column | Argued. It has the same quote fault on unquoted exports, and rejects mixed and framed files that load today. |
| No quoted field may span lines | Argued. A real multi-line note that mentions an address would silently add it. |
| Choose the column whose header has "ip" or "address" | Argued. `client,server_ip` would silently select the server. |
| Skip every row without an address | Argued. A mistyped address would disappear. |
| **Keep the splitting, and number each field's column** | Chosen. Every file that loaded without loss still loads. |

The delimiter is the one of tab, `|`, `;` and `,` that most lines of the first 64 KiB have.

| Input | Rule |
|---|---|
| A quoted span that contains a whole column which is an address | With tabs or `|`, whose usual writers quote nothing, the quote is a character. Otherwise both readings are possible, so a span of several lines is refused with both line numbers. |
| No address | Skipped if the column of the previous address is empty or has a NULL marker. Before the first address, any such column will do. |
| 10.0.19045.1 | No address, unless it is in the address's column, where it is a typing error. |
| 1.4.0.2 | An address, unless the header calls its column a version. Otherwise the row has two, and the message names the fix. |
| `#` | A comment in the last column after an address, and at the start of a line unless it begins the first of several columns. So `#Bo,198.19.0.7` is a row, while `# Bo,198.19.0.7` and `#198.19.0.7,Bo` are comments. |

A quoted field ends within 64 KiB, which keeps the time linear in the file's size.
