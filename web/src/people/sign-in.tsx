// What a browser sees that the peer does not know, and how a person leaves again.

import { signal } from "@preact/signals";
import { useState } from "preact/hooks";
import { Dialog } from "../parts/dialog";
import { useAction, useTitle } from "../parts/hooks";
import { Sentence } from "../parts/sentence";
import { ask, isOnTheLaptop, linkFailure, Problem, signInByCode } from "../peer/api";
import { forgetPass } from "../peer/tokens";
import { thisTab } from "../sync/this-tab";
import "./people.css";

export function SignIn() {
  useTitle("Sign in");
  return (
    <div class="empty">
      {isOnTheLaptop() ? (
        <>
          <h2>Sign in to this laptop’s Driftline</h2>
          <p>
            Run <code>driftline open</code>. It opens this page signed in, and the browser remembers that. If you were
            given digits, type them here.
          </p>
        </>
      ) : (
        <>
          <h2>Sign in to Driftline</h2>
          <p>Ask whoever looks after the laptop to add you under People. Then scan their code, or type their digits.</p>
        </>
      )}
      <Digits />
    </div>
  );
}

/** It outlasts the form, which gives way whenever the peer misses an answer. */
const typed = signal("");

export function Digits() {
  const action = useAction();
  const error = action.error ?? linkFailure.value;
  return (
    <form
      class="digits"
      onSubmit={(event) => {
        event.preventDefault();
        void action.run(() => signInByCode(typed.value).then(() => (typed.value = "")));
      }}
    >
      <input
        name="digits"
        value={typed.value}
        onInput={({ currentTarget }) => (typed.value = currentTarget.value)}
        aria-label="The eight digits"
        placeholder="0000 0000"
        inputMode="numeric"
        autocomplete="one-time-code"
        pattern=" *(\d[ \-]*){8}"
        title="Eight digits"
        required
      />
      <button class="primary" aria-disabled={action.isBusy}>
        Sign in
      </button>
      {error && (
        <p class="error" role="alert">
          <Sentence text={error} />
        </p>
      )}
    </form>
  );
}

export function SignOut({ person, laptop }: { person: string; laptop: string }) {
  const [isAsking, setAsking] = useState(false);
  async function run() {
    // Whoever has been removed is signed out already.
    await ask("POST", "/sign-out").catch((error) => {
      if (!(error instanceof Problem && error.code === "unauthorized")) throw error;
    });
    forgetPass();
    location.reload();
  }
  return (
    <>
      <button class="inline" title="Sign out, or change person" onClick={() => setAsking(true)}>
        {person}
      </button>{" "}
      on {laptop}
      {isAsking && (
        <Dialog
          title={`Sign ${person} out?`}
          submit={{ label: "Sign out", busyLabel: "Signing out…", run }}
          onClose={() => setAsking(false)}
        >
          <p>Whoever uses this device next needs a new code from the laptop.</p>
          {thisTab.pending.value.length > 0 && <p class="notice waiting">Some of your typing is not yet saved.</p>}
        </Dialog>
      )}
    </>
  );
}
