import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { useAction } from "./hooks";
import { Sentence } from "./sentence";

interface Props {
  title: string;
  /** Without it there is only a way out. */
  submit?: {
    label: string;
    busyLabel: string;
    busyNote?: string;
    isGrave?: boolean;
    /** It follows a preview in the same dialog. So it inherits neither the focus nor Enter in a field. */
    confirmsPreview?: boolean;
    run: (form: FormData) => Promise<unknown>;
  };
  /** What was asked for goes on, even if the dialog is closed. */
  isPastCancelling?: boolean;
  onClose: () => void;
  children: ComponentChildren;
}

/** A form that the user asked for. The page never opens one by itself. */
export function Dialog({ title, submit, isPastCancelling, onClose, children }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  const action = useAction();
  useLayoutEffect(() => dialog.current!.showModal(), []);
  const run = (form: HTMLFormElement) => submit && void action.run(() => submit.run(new FormData(form)));
  return (
    <dialog ref={dialog} onClose={onClose} aria-label={title}>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          if (!submit?.confirmsPreview) run(event.currentTarget);
        }}
      >
        <h2>{title}</h2>
        {children}
        {action.isBusy && submit?.busyNote && (
          <p class="notice waiting" role="status">
            {submit.busyNote}
          </p>
        )}
        {action.error && (
          <p class="error" role="alert">
            <Sentence text={action.error} />
          </p>
        )}
        <div class="buttons">
          <button type="button" onClick={() => dialog.current!.close()}>
            {submit && !action.isBusy && !isPastCancelling ? "Cancel" : "Close"}
          </button>
          {submit && (
            <button
              key={submit.confirmsPreview ? "confirm" : "submit"}
              type={submit.confirmsPreview ? "button" : "submit"}
              onClick={({ currentTarget }) => submit.confirmsPreview && run(currentTarget.form!)}
              class={submit.isGrave ? "grave" : "primary"}
              aria-disabled={action.isBusy}
            >
              {action.isBusy ? submit.busyLabel : submit.label}
            </button>
          )}
        </div>
      </form>
    </dialog>
  );
}
