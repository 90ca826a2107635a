// Inserts numbered rows on one node-postgres connection until told to stop, and prints their count.

import { createRequire } from "node:module";

// Unlike `import`, this searches NODE_PATH.
const { Client } = createRequire(import.meta.url)("pg");

const client = new Client({ connectionString: process.env.DATABASE_URI });
await client.connect();
await client.query("SET app.driver = 'node-postgres'; SET ROLE writer");
for (let number = 1; ; number++) {
	const text = "INSERT INTO rows (number) VALUES ($1)";
	await client.query({ name: "insert", text, values: [number] });
	const { rows } = await client.query("SELECT should_stop FROM control");
	if (rows[0].should_stop) {
		console.log(number);
		break;
	}
}
await client.end();
