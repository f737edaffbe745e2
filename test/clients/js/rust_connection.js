// Runs each line of standard input on one connection of the Rust driver, which the package libsql wraps.
// It prints "ok" or the error as one line.
import { createInterface } from "node:readline";
import Database from "libsql";

const database = new Database(process.env.DATABASE_URL.replace(/\/$/, ""), { authToken: process.env.WRITE_TOKEN });
for await (const sql of createInterface({ input: process.stdin })) {
  try {
    database.prepare(sql).run();
    console.log("ok");
  } catch (error) {
    console.log(JSON.stringify(error.message));
  }
}
