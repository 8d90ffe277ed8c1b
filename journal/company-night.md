# The night of a company

## The questions

`ldfi mesh generate --flows 50 --services 1000` has 210 parts, whose solver needs more than one machine's cores.

1. Does its night complete in three hours on 200 workers, and in one on 1,000?
2. How many rounds and experiments does its largest flow need?
3. Do merge checks take under five minutes beside a night, when the solver has cores of its own?
