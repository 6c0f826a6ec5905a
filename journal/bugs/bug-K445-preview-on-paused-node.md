# K445: a preview or an explanation failed on a paused compute node

- **Found by** a developer (a model), who reproduced a lead.
- **How it showed.** Just after SIGSTOP of one of two compute nodes, `GET /v1/queries/ID/preview` and `POST /v1/explain` got 504 after 30 s.
- **Cause.** The leader tried another node only after `unavailable` ([K320](bug-K320-preview-after-node-death.md)), and a paused node keeps its connections open.
- **Fix.** While another node can be tried, the leader pings the called one each second, and moves on if a ping fails or takes 2 s. The same requests succeeded after 3.1 to 4.8 s.
- **Rejected.** A retry after each timeout: it takes 30 s, and repeats an expensive request on three nodes.
- **Cost.** One ping a second for a call that lasts longer than a second. A node that resumes finishes the abandoned request.
- **Tests.** In `HttpApiTest`: `previewSkipsAPausedComputeNode`, `explanationSkipsAPausedComputeNode` and `slowPreviewAndExplanationAreNotRepeated`.

## Retest

An independent tester (a model): On 8b9869ab, previews and explanations succeeded within 3.3 s with one or two of three compute nodes paused.
