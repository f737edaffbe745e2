// Runs each line of standard input on one Knex connection, and prints its rows or its error as one line.
import { createInterface } from "node:readline";
import { connectKnex } from "./knex_client.js";

const knex = connectKnex();
for await (const sql of createInterface({ input: process.stdin })) {
  console.log(await knex.raw(sql).then(JSON.stringify, (error) => JSON.stringify(error.message)));
}
await knex.destroy();
