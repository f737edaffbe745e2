import driver from "@libsql/sqlite3";
import createKnex from "knex";
import SQLiteClient from "knex/lib/dialects/sqlite3/index.js";

class LibsqlClient extends SQLiteClient {
  _driver() {
    return driver;
  }
}

export function connectKnex() {
  return createKnex({
    client: LibsqlClient,
    connection: { filename: `${process.env.DATABASE_URL}?authToken=${process.env.WRITE_TOKEN}` },
    useNullAsDefault: true,
  });
}
