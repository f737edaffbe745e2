// Runs one SQL statement for each input line, and answers as stocksqlite.go expects.
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
import Database from "better-sqlite3";

const database = new Database(process.argv[2], { timeout: 0 });
for await (const line of createInterface({ input: process.stdin })) {
  const output = [];
  try {
    if (line.startsWith(".hash")) {
      output.push(createHash("sha256").update(database.serialize()).digest("hex"));
    } else {
      const statement = database.prepare(line);
      if (statement.reader) {
        output.push(...statement.raw().all().map((row) => row.join("|")));
      } else {
        statement.run();
      }
    }
  } catch (error) {
    output.push(`Runtime error: ${error.message}`);
  }
  console.log([...output, "<end>"].join("\n"));
}
database.close();
