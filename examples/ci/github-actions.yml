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

      - name: Run the campaign
        run: PATH="$PWD/tools/ldfi/bin:$PATH" tools/ldfi/examples/ci/nightly.sh nights --services services.yaml --max-faults 2 --max-duration 5h
        env:
          # For a request that sends ${env.API_TOKEN}. The reports do not hold its value.
          API_TOKEN: ${{ secrets.API_TOKEN }}

      # A finding fails the step above, and its results are the ones to keep.
      - name: Publish the summary, and keep only the latest night
        if: always()
        run: |
          cat nights/latest/summary.md >> "$GITHUB_STEP_SUMMARY"
          rm -rf nights/latest/state
          find nights -mindepth 1 -maxdepth 1 -type d ! -name "$(readlink nights/latest)" -exec rm -rf {} +
      - if: always()
        uses: actions/cache/save@v4
        with:
          path: nights
          key: ldfi-${{ github.run_id }}-${{ github.run_attempt }}
      - if: always()
        uses: actions/upload-artifact@v4
        with:
          name: ldfi-report
          path: nights/latest/
