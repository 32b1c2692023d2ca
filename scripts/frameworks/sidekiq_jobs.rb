# See ../stock_frameworks.py for the arguments and the output.
require "sidekiq"

$stdout.sync = true
Sidekiq.options[:poll_interval_average] = 0.2
# As with Redis, the job in hand can be lost if an outage outlasts this.
Sidekiq.redis = { network_timeout: 120 }

class Mail
  include Sidekiq::Worker

  def perform(number)
    $stdout.write "done #{number}\n"
  end
end

if $PROGRAM_NAME == __FILE__
  (0..).each do |number|
    sleep 0.02
    # A scheduled job is moved to its queue by two commands.
    Mail.set(queue: ARGV[0]).perform_in(number.even? ? 0 : 0.1, number)
    puts "added #{number}"
  end
end
