# A nightly campaign. Copy this file to .github/workflows/ in a repository that holds your services with their
# services.yaml, and the unpacked release archive as tools/ldfi. Install what their start commands need before the campaign.
# To accept a finding, run `ldfi accept`, commit both files that it writes, and add --accepted FILE to the campaign.
name: fault-injection

on:
  schedule:
    - cron: "0 22 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  campaign:
    runs-on: ubuntu-latest
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with: {distribution: temurin, java-version: "17"}

      - name: Restore the last night's results
        uses: actions/cache/restore@v4
        with:
          path: nights
          key: ldfi-${{ github.run_id }}-${{ github.run_attempt }}
          restore-keys: ldfi-

      - name: Remember the last night
        id: before
        run: echo "night=$(readlink nights/latest)" >> "$GITHUB_OUTPUT"

      - name: Run the campaign
        run: PATH="$PWD/tools/ldfi/bin:$PATH" tools/ldfi/examples/ci/nightly.sh nights --services services.yaml --max-faults 2 --max-duration 5h
        env:
          # For a request that sends ${env.API_TOKEN}. The reports do not hold its value.
          API_TOKEN: ${{ secrets.API_TOKEN }}

      # A finding fails the step above, and its results are the ones to keep. A night without a result leaves the link as it was.
      - name: Publish the summary, and keep only the latest night
        id: publish
        if: always()
        env:
          LAST_NIGHT: ${{ steps.before.outputs.night }}
        run: |
          if [ "$(readlink nights/latest)" = "$LAST_NIGHT" ]; then
            echo "This night has no result. See the log of the campaign." >> "$GITHUB_STEP_SUMMARY"
            exit 0
          fi
          echo "has_result=true" >> "$GITHUB_OUTPUT"
          cat nights/latest/summary.md >> "$GITHUB_STEP_SUMMARY"
          rm -rf nights/latest/state
          find nights -mindepth 1 -maxdepth 1 -type d ! -name "$(readlink nights/latest)" -exec rm -rf {} +
      - if: always() && steps.publish.outputs.has_result
        uses: actions/cache/save@v4
        with:
          path: nights
          key: ldfi-${{ github.run_id }}-${{ github.run_attempt }}
      - if: always() && steps.publish.outputs.has_result
        uses: actions/upload-artifact@v4
        with:
          name: ldfi-report
          path: nights/latest/
