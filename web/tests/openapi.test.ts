import { compileErrors, validate } from "@readme/openapi-parser";
import { expect, test } from "vitest";
import { lonePeer } from "./support/fleet";

test("a stock validator accepts the OpenAPI document", async () => {
  const peer = await lonePeer();
  const answer = await fetch(`${peer.url}/v1/openapi.json`, { headers: { authorization: `Bearer ${peer.token}` } });
  const document = await answer.json();
  const result = await validate(structuredClone(document));
  expect(result.valid ? "" : compileErrors(result)).toBe("");
  expect(document.paths["/v1/search"].get.parameters[0]).toMatchObject({ name: "q", in: "query" });

  const operations = Object.values<object>(document.paths).flatMap((path) => Object.values(path));
  const names = operations.map((operation) => operation.operationId);
  expect(names).toEqual([...new Set(names)]);
});
