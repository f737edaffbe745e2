"""Runs one SQL statement for each input line, and answers as stocksqlite.go expects."""

import hashlib
import sqlite3
import sys
from contextlib import closing

connection = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=0)
for line in sys.stdin:
    try:
        if line == ".hash\n":
            print(hashlib.sha256(connection.serialize()).hexdigest())
        elif line == ".hash-and-close\n":
            with closing(sqlite3.connect(sys.argv[1], timeout=60)) as temporary:
                print(hashlib.sha256(temporary.serialize()).hexdigest())
        elif line.startswith(".run-and-close "):
            with closing(sqlite3.connect(sys.argv[1], isolation_level=None, timeout=60)) as temporary:
                temporary.execute("PRAGMA synchronous=OFF")
                temporary.execute(line.partition(" ")[2])
        else:
            for row in connection.execute(line).fetchall():
                print("|".join(map(str, row)))
    except sqlite3.Error as error:
        print(f"Runtime error: {error}")
    print("<end>", flush=True)
connection.close()
